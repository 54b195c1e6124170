// Shortens names for the map, so that no two look alike.

const longest = 22;
const head = 5;

/**
 * @param {string} a
 * @param {string} b
 */
function sharedStart(a, b) {
  let length = 0;
  while (length < a.length && a[length] === b[length]) length++;
  return length;
}

/**
 * Keeps the part of each long name where it differs from the name most like it.
 * Names that would still look alike stay whole.
 * @param {string[]} names
 */
export function shorten(names) {
  if (names.every((name) => name.length <= longest)) return names;
  const sorted = [...names].sort();
  const labels = new Map(sorted.map((name, i) => {
    if (name.length <= longest) return [name, name];
    const differs = Math.max(sharedStart(name, sorted[i - 1] ?? ""), sharedStart(name, sorted[i + 1] ?? ""));
    const end = Math.min(Math.max(differs + head, longest), name.length);
    const kept = end === longest ? name.slice(0, end) : `${name.slice(0, head)}…${name.slice(end - longest + head + 1, end)}`;
    return [name, end < name.length ? `${kept}…` : kept];
  }));
  const uses = new Map();
  for (const label of labels.values()) uses.set(label, (uses.get(label) ?? 0) + 1);
  return names.map((name) => (uses.get(labels.get(name)) === 1 && labels.get(name)) || name);
}
