// Removes the columns that the model does not read from a probe's file, before anything is uploaded.
// The server's parser, which is that of `guildhall skill register`, gives the remaining cells their meaning.
// A table that could be divided in two ways is refused, because a wrong division could upload another column.

import { InputError } from "./errors.js";
import { formatInteger } from "./format.js";
import { isRejected, selectKeys } from "./probe_cells.js";

const MAX_FILE_BYTES = 64 << 20;
const DELIMITERS = [",", ";", "\t", "|"];
const MISSING_TEXTS = ["NULL", "NA"];
// No row has such a name as its value in that column.
const KEY_NAME_PATTERN = /^(label|task|(.*[ _.-])?(id|uuid))$/;
const OTHER_DELIMITER_PATTERN = /[\t,;|]/;
const SPAN_LIST_PATTERN = /^\s*\[\s*[[({]/;
const COMMAND = "`guildhall skill register`";
const READERS_BY_EXTENSION = new Map([
  ...["csv", "tsv"].map((extension) => [extension, readTable]),
  ...["jsonl", "ndjson", "json"].map((extension) => [extension, readJson]),
]);
const CONLL_EXTENSIONS = ["conll", "iob", "iob2", "bio"];

export const EXTENSIONS = [...READERS_BY_EXTENSION.keys(), ...CONLL_EXTENSIONS, "txt"];

const splitLines = (text) => text.split("\n");
const foldCase = (text) => text.trim().toLowerCase();

function normalizeName(name, fileFormat) {
  return fileFormat.folds_separators ? foldCase(name).replace(/[ -]/g, "_") : foldCase(name);
}

// fileFormat is from GET /probe-format. Returns the body's format and content, and the names of the file's columns.
// Each row keeps its line number, so that the server's messages refer to the user's file. Throws InputError.
export async function readProbeFile(file, fileFormat) {
  const extension = file.name.split(".").at(-1).toLowerCase();
  if (!EXTENSIONS.includes(extension)) {
    throw new InputError(
      `This page reads files that end in ${EXTENSIONS.map((each) => `.${each}`).join(", ")}. ` +
        `Extract a compressed file, and save a spreadsheet as "CSV UTF-8". ${COMMAND} also reads Parquet and TMX.`,
    );
  }
  const readRows = READERS_BY_EXTENSION.get(extension);
  if (!readRows && !fileFormat.formats.includes(extension === "txt" ? "txt" : "conll")) {
    throw new InputError(`A .${extension} file cannot describe this skill. It needs a table with texts and labels.`);
  }
  const source = await decodeFile(file);
  const text = source.replace(/\r\n?/g, "\n");
  const upload = readRows
    ? selectColumns(readRows(text, fileFormat, source.includes("\r\n")), fileFormat)
    : readPlainText(text, extension);
  if (upload.content.trim() === "") throw new InputError("The file has no examples.");
  const longIndex = splitLines(upload.content).findIndex((line) => line.length > fileFormat.max_line_length);
  if (longIndex >= 0) {
    const limit = formatInteger(fileFormat.max_line_length);
    throw new InputError(`Line ${longIndex + 1} has more than ${limit} characters. Divide it into shorter examples.`);
  }
  if (new Blob([JSON.stringify(upload.content)]).size > fileFormat.max_content_bytes) {
    throw new InputError(
      `The examples exceed ${Math.round(fileFormat.max_content_bytes / 2 ** 20)} MB. Use a random sample.`,
    );
  }
  return upload;
}

async function decodeFile(file) {
  if (file.size > MAX_FILE_BYTES)
    throw new InputError(`The file exceeds ${MAX_FILE_BYTES >> 20} MB. Use a random sample.`);
  const bytes = await file.arrayBuffer().catch(() => {
    throw new InputError("The file cannot be read. Choose it again.");
  });
  const text = new TextDecoder().decode(bytes);
  // Invalid bytes matter only in a column that is uploaded, but these indicate another type of file.
  if (text.includes("\0")) throw new InputError('The file is not UTF-8 text. Save it as "CSV UTF-8".');
  return text;
}

function createUnterminatedError(lineNumber) {
  return new InputError(`No line break ends line ${lineNumber}, so it may be incomplete. If it is whole, append one.`);
}

function requireUtf8(text, lineNumber) {
  if (text.includes("\ufffd")) throw new InputError(`Line ${lineNumber} is not UTF-8 text. Save the file as UTF-8.`);
}

function readPlainText(text, extension) {
  const lines = splitLines(text);
  const isConll = extension !== "txt";
  // A .txt file can be a table too: the server reads a last column such as O or B-PER as tags.
  const extraColumnPattern = isConll
    ? /\S\s+\S+\s+\S|^#(?!\S*\s+(O|[A-Z]-\S+)\s*$)/
    : /\t|\S\s+\S+\s+(O|[BI]-\S+)\s*$/;
  lines.forEach((line, index) => {
    requireUtf8(line, index + 1);
    if (line.startsWith("-DOCSTART-") || !extraColumnPattern.test(line)) return;
    const expected = isConll ? "only a word and its tag" : "one text";
    throw new InputError(
      `Line ${index + 1} seems to have further columns. Each line must have ${expected}, or use ${COMMAND}.`,
    );
  });
  if (lines.at(-1).trim() !== "") throw createUnterminatedError(lines.length);
  return { format: isConll ? "conll" : "txt", content: text, keptNames: [], omittedNames: [] };
}

// Each of rows has lineNumber, and cells as pairs of a name and a value.
function selectColumns(rows, fileFormat) {
  const [lines, keptNames, allNames] = [[], new Set(), new Set()];
  const valuesByName = new Map(Object.entries(fileFormat.values_by_name));
  let rowCount = 0;
  for (const { lineNumber, cells } of rows) {
    if (++rowCount > fileFormat.max_example_count) {
      const limit = formatInteger(fileFormat.max_example_count);
      throw new InputError(`The file has more than ${limit} examples, the limit of a probe. Use a random sample.`);
    }
    const names = cells.map(([name]) => normalizeName(name, fileFormat));
    const readNames = listReadNames(names, fileFormat);
    if (readNames === null) throw new InputError(`Line ${lineNumber} has no column named "text".`);
    const hasEffect = (name, value) => valuesByName.get(name)?.includes(foldCase(String(value))) ?? true;
    for (const [name] of cells) allNames.add(name);
    const readCells = cells.map(([name, value], index) => [name, value, names[index]]);
    if (readCells.some(([, value, name]) => readNames.has(name) && isRejected(name, value, fileFormat))) continue;
    const keptCells = readCells
      .filter(([, value, name]) => readNames.has(name) && hasEffect(name, value))
      .map(([spelling, value, name]) => [spelling, selectKeys(name, value, fileFormat, lineNumber)]);
    for (const [name] of keptCells) keptNames.add(name);
    // Unlike an object, this keeps a repeated name for the server to refuse.
    lines[lineNumber - 1] =
      `{${keptCells.map((cell) => cell.map((each) => JSON.stringify(each)).join(": ")).join(", ")}}`;
    requireUtf8(lines[lineNumber - 1], lineNumber);
  }
  const omittedNames = [...allNames].filter((name) => !keptNames.has(name));
  return { format: "jsonl", content: lines.join("\n"), keptNames: [...keptNames], omittedNames };
}

// The rule of data.rows.find_columns. Returns null if no column has a text.
function listReadNames(names, fileFormat) {
  const isApplicable = (group) => group.includes("text") || !names.includes("text");
  const textNames = fileFormat.text_names.find(
    (group) => isApplicable(group) && group.every((name) => names.includes(name)),
  );
  return textNames ? new Set([...textNames, ...fileFormat.column_names]) : null;
}

function* readJson(text) {
  const isArray = /^\s*\[/.test(text);
  const elements = isArray ? parseJson(text, "The file") : splitLines(text);
  for (const [index, element] of elements.entries()) {
    if (!isArray && element.trim() === "") continue;
    const location = `${isArray ? "Element" : "Line"} ${index + 1}`;
    const row = isArray ? element : parseJson(element, location);
    if (typeof row !== "object" || row === null || Array.isArray(row))
      throw new InputError(`${location} is not a JSON object.`);
    yield { lineNumber: index + 1, cells: Object.entries(row) };
  }
}

function parseJson(text, location) {
  try {
    return JSON.parse(text);
  } catch {
    throw new InputError(`${location} is not valid JSON.`);
  }
}

function* readTable(text, fileFormat, hasCrlf) {
  const [headerLine] = text.match(/^.*/);
  const listNames = (delimiter) =>
    headerLine.split(delimiter).map((name) => normalizeName(name.replaceAll('"', ""), fileFormat));
  const candidates = DELIMITERS.filter((delimiter) => listReadNames(listNames(delimiter), fileFormat));
  if (candidates.length === 0) throw new InputError('The first line must name the columns, and one must be "text".');
  const delimiter = candidates.reduce((best, each) => (listNames(each).length > listNames(best).length ? each : best));
  const records = splitRecords(text, delimiter);
  const header = records.next().value.values;
  const names = header.map((name) => normalizeName(name, fileFormat));
  const readNames = listReadNames(names, fileFormat) ?? new Set();
  const textNames = [...readNames].filter((name) => !fileFormat.column_names.includes(name) || name === "text");
  const lastCells = new Set();
  for (const { lineNumber, values, source } of records) {
    if (values.every((value) => value.trim() === "") || values.join() === header.join()) continue;
    if (values.length !== header.length) {
      const counts = `${values.length} instead of ${header.length} cells`;
      throw new InputError(`Line ${lineNumber} has ${counts}. A text with the character between cells needs quotes.`);
    }
    // In a file without quoting, two texts with one quote each would enclose all cells between them.
    const lines = splitLines(source).filter((line) => line.trim() !== "");
    if (lines.length > 1 && lines.every((line) => line.split(delimiter).length >= header.length)) {
      throw new InputError(
        `Line ${lineNumber} begins a quoted cell whose lines could be rows. Put each text on one line.`,
      );
    }
    const cellNames = values.map((value) => normalizeName(value, fileFormat));
    const isName = (name, index) =>
      name === names[index] ? KEY_NAME_PATTERN.test(name) : !readNames.has(names[index]) && textNames.includes(name);
    if (cellNames.filter((name) => name && names.includes(name)).length > 1 || cellNames.some(isName)) {
      throw new InputError(
        `Line ${lineNumber} names columns again. Save each table in a file of its own, or use ${COMMAND}.`,
      );
    }
    if (names.filter(Boolean).length === 1 && !source.startsWith('"') && OTHER_DELIMITER_PATTERN.test(values[0])) {
      throw new InputError(
        `Line ${lineNumber} may be a row of a table, and line 1 its title. Remove the title, or quote each text.`,
      );
    }
    if (hasCrlf && lines.length > 1 && values.some((value) => SPAN_LIST_PATTERN.test(value))) {
      throw new InputError(`Line ${lineNumber} has line breaks that its spans may count twice. Use ${COMMAND}.`);
    }
    if (!source.endsWith("\n") && readNames.has(names.at(-1)) && !isWholeCell(names.at(-1), values.at(-1), lastCells)) {
      throw createUnterminatedError(lineNumber);
    }
    lastCells.add(foldCase(values.at(-1)));
    if (MISSING_TEXTS.includes(values[names.indexOf("text")])) throw new InputError(`Line ${lineNumber} has no text.`);
    yield { lineNumber, cells: values.map((value, index) => [header[index], value]) };
  }
}

// A cell without a terminator may be cut. Only the earlier rows show which labels and tasks exist.
function isWholeCell(name, value, earlierCells) {
  const matches = [...earlierCells].filter((each) => each.startsWith(foldCase(value)));
  return ["label", "task"].includes(name) && matches.length === 1 && matches[0] === foldCase(value);
}

// RFC 4180, as spreadsheets write it.
function* splitRecords(text, delimiter) {
  const separator = `[${delimiter}\\n]`;
  const unquotedPattern = new RegExp(`[^${delimiter}\\n]*`, "y");
  const endPattern = new RegExp(`${separator}|$`, "y");
  // Other dialects escape with a backslash, and a TSV file without quoting can begin a text with a quote.
  const escapePattern = new RegExp(`\\\\$|\\\\"|\\\\${separator}`);
  const joinedRowsPattern = delimiter === "\t" ? /\t/ : /$^/;
  let [position, lineNumber, record] = [0, 1, { lineNumber: 1, start: 0, values: [] }];
  while (position < text.length || record.values.length > 0) {
    const isQuoted = text[position] === '"';
    unquotedPattern.lastIndex = position;
    const end = isQuoted ? findClosingQuote(text, position) + 1 : position + unquotedPattern.exec(text)[0].length;
    endPattern.lastIndex = end;
    const [terminator] = ((end > position || !isQuoted) && endPattern.exec(text)) || [];
    const value = isQuoted ? text.slice(position + 1, end - 1).replaceAll('""', '"') : text.slice(position, end);
    const breakCount = splitLines(value).length - 1;
    if (terminator === undefined || escapePattern.test(value) || (breakCount > 0 && joinedRowsPattern.test(value))) {
      throw new InputError(
        `Line ${lineNumber} has an ambiguous quote or backslash. Save the file from a spreadsheet as "CSV UTF-8".`,
      );
    }
    record.values.push(value);
    position = end + terminator.length;
    lineNumber += breakCount;
    if (terminator === delimiter) continue;
    yield { ...record, source: text.slice(record.start, position) };
    record = { lineNumber: ++lineNumber, start: position, values: [] };
  }
}

// Returns -1 if the cell that begins at start never ends.
function findClosingQuote(text, start) {
  let index = text.indexOf('"', start + 1);
  while (index >= 0 && text[index + 1] === '"') index = text.indexOf('"', index + 2);
  return index;
}
