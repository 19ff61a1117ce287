// A three-way merge of notes that drops no word of either edit, and repeats none that they share.

const segmenter = new Intl.Segmenter(undefined, { granularity: "word" });

function splitWords(text) {
  return Array.from(segmenter.segment(text), ({ segment }) => segment);
}

function countCommonWords(first, second) {
  const index = first.findIndex((word, position) => word !== second[position]);
  return index < 0 ? first.length : index;
}

/** Returns the range of `base` that was replaced, and the words that replace it. */
function findEdit(base, edited) {
  const start = countCommonWords(base, edited);
  const tails = [base, edited].map((words) => words.slice(start).reverse());
  const suffixCount = countCommonWords(...tails);
  const words = edited.slice(start, edited.length - suffixCount);
  return { start, end: base.length - suffixCount, words };
}

/** Returns whether `text` has the words that `editedText` added, after the same word as there. */
export function containsEdit(text, baseText, editedText) {
  const [words, base, edited] = [text, baseText, editedText].map((t) => ["", ...splitWords(t)]);
  const edit = findEdit(base, edited);
  const phrase = [base[edit.start - 1], ...edit.words];
  const countMatches = (all) =>
    all.filter((_, start) => phrase.every((word, index) => all[start + index] === word)).length;
  return edit.words.length > 0 && countMatches(words) > countMatches(base);
}

/** A line break separates the two, unless they already have a separator between them. */
function joinAlternatives(first, second) {
  const isSeparated = !first || !second || first.endsWith("\n") || /^(\n|[,;.]\s)/.test(second);
  return isSeparated ? first + second : `${first}\n${second}`;
}

/** If `baseText` is null, the base is the beginning that both texts share. */
export function mergeTexts(baseText, localText, remoteText) {
  const [local, remote] = [localText, remoteText].map(splitWords);
  const base =
    baseText === null ? local.slice(0, countCommonWords(local, remote)) : splitWords(baseText);
  if (localText === base.join("") || localText === remoteText) return remoteText;
  if (remoteText === base.join("")) return localText;
  const edits = [remote, local].map((edited) => findEdit(base, edited));
  const [first, second] = edits.toSorted((a, b) => a.start - b.start);
  const end = Math.max(first.end, second.end);
  const applyEdit = (edit) =>
    [...base.slice(first.start, edit.start), ...edit.words, ...base.slice(edit.end, end)].join("");
  const middle =
    first.end < second.start
      ? [...first.words, ...base.slice(first.end, second.start), ...second.words].join("")
      : joinAlternatives(...edits.map(applyEdit));
  return base.slice(0, first.start).join("") + middle + base.slice(end).join("");
}
