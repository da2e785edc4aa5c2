// The numbers of a section's label, and their sequence.

const ROMAN_VALUES = { I: 1, V: 5, X: 10, L: 50 };

/** Unicode encodes the digits of each script consecutively, from zero. */
function parseDigit(digit) {
  let count = 0;
  while (/\p{Nd}/u.test(String.fromCodePoint(digit.codePointAt(0) - count - 1))) count++;
  return count % 10;
}

export function parseNumbers(label) {
  const numeral = label.split(" ").at(-1);
  if (!/^[IVXL]+$/.test(numeral))
    return (label.replace(/\p{Nd}/gu, parseDigit).match(/\d+/g) ?? []).map(Number);
  const values = Array.from(numeral, (letter) => ROMAN_VALUES[letter]);
  return [
    values.reduce((sum, value, index) => sum + (value < values[index + 1] ? -value : value), 0),
  ];
}

/** Return whether `numbers` directly follows `previous`, as 2.2, 2.1.1 and 3.1 follow 2.1. */
export function isSuccessor(numbers, previous) {
  const parts = [...previous, 0];
  const index = numbers.findIndex((number, index) => number !== parts[index]);
  return (
    numbers[index] === parts[index] + 1 && numbers.slice(index + 1).every((number) => number <= 1)
  );
}
