# A short manual

## The problem

The manual had 242 kB, and a new user could not follow three of its pages. Each fix had added a sentence about its edge case to the page of its subject, so the sentence that everyone needs stood among ten that few do.
The aim was 150 kB, with no true limit, format or upgrade step lost.

## Options

| Option | Outcome |
|---|---|
| Tighten the sentences | Earlier cuts did that, and made the passages that could not be followed. The text was already dense. |
| Delete the edge cases | They are true, and tests hold the code to them. An operator who meets `this copy has saved events apart` needs that paragraph. |
| Move them to the journal | It is a record, and nobody keeps it true of today's product. |
| **Move them to a README beside the code that they describe** | Chosen. Whoever changes that code sees them, and the manual links to each where a user may need it. |

## What it came to

docs/ has 149 kB. **Most of that gain is a move:** about 97 kB went to pages in `internal/{judge,store,serve,upgrade,lab,testbed,cli/poll}`, `test`, `deploy` and `benchmarks`. So the project has about as much text as before.
Only repeats were deleted, such as two thirds of the glossary and a second table of what a proof assumes. The passages that users could not follow were rewritten with examples: the signs of skew, a pattern's members, counts in doubt, and what the lab measures.
