// Removes the keys that the model does not read from the objects within a cell of a probe's file.

import { InputError } from "./errors.js";

// In a table, these columns can spell a list or an object.
const LIST_NAMES = ["label", "labels", "spans", "entities", "tokens", "ner_tags", "tags", "translation", "cats"];
const OBJECT_PATTERN = /^\s*(?=[[{])[^{]*\{[^:]*:/;

const isObject = (value) => typeof value === "object" && value !== null && !Array.isArray(value);
const isBlank = (value) => ["null", '""', "[]", "{}"].includes(JSON.stringify(value?.trim?.() ?? value));
const hasSpelledObject = (name, value) =>
  LIST_NAMES.includes(name) && typeof value === "string" && OBJECT_PATTERN.test(value);
const normalizeTag = (tag) => `${tag.trim().toLowerCase().replaceAll("_", "-")}-`;

// Returns whether the cell shows that an annotator rejected its row, or one of its spans.
export function isRejected(name, value, fileFormat) {
  const isRejection = (answer) => fileFormat.rejecting_answers.includes(String(answer).trim().toLowerCase());
  if (name === "answer") return isRejection(value);
  const items = hasSpelledObject(name, value) ? parseCell(value) : value;
  return Array.isArray(items) && items.some((item) => isObject(item) && isRejection(item.answer));
}

// Returns the value to upload for a cell of a column that the model reads. Throws InputError.
export function selectKeys(name, value, fileFormat, lineNumber) {
  if (hasSpelledObject(name, value)) {
    const parsedValue = parseCell(value);
    if (parsedValue === undefined) {
      throw new InputError(`Line ${lineNumber} has an object that is not JSON. Use \`guildhall skill register\`.`);
    }
    return JSON.stringify(selectKeys(name, parsedValue, fileFormat, lineNumber));
  }
  if (typeof value === "string" && fileFormat.file_prefixes.some((prefix) => value.trim().startsWith(prefix))) {
    throw new InputError(`Line ${lineNumber} has the path of a file that Label Studio imported. Use its content.`);
  }
  if (name !== "translation" || !isObject(value)) return selectSpanKeys(value, fileFormat);
  const tags = fileFormat.languages.map(normalizeTag);
  const isSelected = (key) => tags.length === 0 || tags.some((tag) => tag.startsWith(key) || key.startsWith(tag));
  const variants = Object.entries(value).filter(([key, text]) => isSelected(normalizeTag(key)) && !isBlank(text));
  if (tags.length === 0 && variants.length > 2) {
    throw new InputError(`Line ${lineNumber} has more than two languages. Export only two.`);
  }
  return Object.fromEntries(variants.map(([key, text]) => [key, selectSpanKeys(text, fileFormat)]));
}

// The server refuses a span with an unknown key, so one constant key stands for all of those.
function selectSpanKeys(value, fileFormat) {
  if (Array.isArray(value)) return value.map((item) => selectSpanKeys(item, fileFormat));
  if (!isObject(value)) return value;
  const entries = Object.entries(value).flatMap(([key, item]) => {
    if (fileFormat.span_keys.includes(key)) return [[key, selectSpanKeys(item, fileFormat)]];
    return fileFormat.ignored_span_keys.includes(key) || isBlank(item) ? [] : [["unknown", true]];
  });
  return Object.fromEntries(entries);
}

function parseCell(cell) {
  try {
    return JSON.parse(cell);
  } catch {
    return undefined;
  }
}
