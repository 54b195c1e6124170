# Time was clear beside an older holder that posts unevenly

An independent test of the clients made one quick extra post, which cut a takeover's wait to 0.5 s, since that followed the shortest recent pause.

It now follows the longest, still up to 4 s. `TestATakeoverWaitsForAnOlderHolderThatPostsRarely` shows it. A restart within seconds of a stall is judged that much later.
