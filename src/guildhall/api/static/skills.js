// The member's skills, and the upload of a probe.

import { handleAction } from "./actions.js";
import { evictCachedValue, fetchJson, requestRefresh, sendJson } from "./api.js";
import { fetchSkills, selectNewSkill } from "./draft.js";
import { createBadge, createElement, createList, createNote, getElement, setContent } from "./elements.js";
import { InputError } from "./errors.js";
import { formatCount, formatInteger } from "./format.js";
import { EXTENSIONS, readProbeFile } from "./probe_file.js";

const NAME_PATTERN = /^[a-z0-9][a-z0-9._-]{0,62}$/;
const UPLOAD_TIMEOUT_MS = 300000;
const MAX_PREVIEW_LENGTH = 20000;

// The result of readProbeFile that the page shows, with the fileFormat of its request, or null.
let upload = null;
// Identifies the latest choice of a file.
let choiceCount = 0;

export async function loadSkills({ identity }) {
  if (identity.member_id === null) return [];
  const items = (await fetchSkills()).map((skill) => {
    const details = [
      formatCount(skill.sample_count, "example"),
      skill.owner_id === null ? "from the operator" : "yours",
    ];
    if (skill.labels.length > 0) details.push(`labels: ${skill.labels.join(", ")}`);
    const badges = skill.is_outdated ? [" ", createBadge("warning", "upload again for the new model")] : [];
    return [skill.name, ...badges, createNote(details.join(", "))];
  });
  return createList(items.length ? items : ["No skill is registered."]);
}

const hasOwnLabels = () => getElement("probe-labels").value === "own";

function clearUpload() {
  upload = null;
  choiceCount++;
  setContent("probe-preview", []);
  getElement("probe-small").checked = false;
  getElement("probe-small").parentElement.hidden = true;
}

async function inspectFile() {
  clearUpload();
  const [choiceNumber, [file]] = [choiceCount, getElement("probe-file").files];
  if (file === undefined) return;
  const fileFormat = await fetchJson(`/probe-format?has_own_labels=${hasOwnLabels()}`);
  const result = await readProbeFile(file, fileFormat);
  if (choiceNumber !== choiceCount) return;
  upload = { ...result, fileFormat };
  const { keptNames, omittedNames, content } = upload;
  const preview = content.length > MAX_PREVIEW_LENGTH ? `${content.slice(0, MAX_PREVIEW_LENGTH)}…` : content;
  const summary = createElement("summary", {}, "Show what will be uploaded");
  setContent(
    "probe-preview",
    createElement(
      "p",
      {},
      keptNames.length ? `Will be uploaded: ${keptNames.join(", ")}.` : "The whole file will be uploaded.",
    ),
    createElement("p", {}, omittedNames.length ? `Stays on this computer: ${omittedNames.join(", ")}.` : ""),
    createElement("details", {}, summary, createElement("pre", { tabindex: 0 }, preview.trim())),
  );
  return "Nothing has been uploaded yet.";
}

async function registerSkill() {
  const name = getElement("probe-name").value.trim();
  if (!NAME_PATTERN.test(name)) {
    throw new InputError("Write the name in lowercase letters, digits and hyphens, such as insurance-risk.");
  }
  if (upload === null)
    return (await inspectFile()) ?? Promise.reject(new InputError("Choose a file of examples first."));
  const { format, content, fileFormat } = upload;
  const [labelFields, options] = [{ has_own_labels: hasOwnLabels() }, { timeoutMs: UPLOAD_TIMEOUT_MS }];
  const allowsSmallProbe = getElement("probe-small").checked;
  const probe = await sendJson("POST", "/probe-examples", { format, content, ...labelFields }, options);
  if (probe.examples.length < fileFormat.recommended_example_count && !allowsSmallProbe) {
    getElement("probe-small").parentElement.hidden = false;
    throw new InputError(
      `The file has ${formatCount(probe.examples.length, "distinct example")}. With fewer than ` +
        `${fileFormat.recommended_example_count}, many updates that teach the skill can pass. Add examples, or accept that above.`,
    );
  }
  const body = { examples: probe.examples, allow_small_probe: allowsSmallProbe, ...labelFields };
  const skill = await sendJson("PUT", `/skills/${name}`, body, options);
  getElement("probe-form").reset();
  clearUpload();
  selectNewSkill(skill.name);
  evictCachedValue("skills");
  requestRefresh();
  const omission = probe.duplicate_count ? ` Repeated examples omitted: ${formatInteger(probe.duplicate_count)}.` : "";
  return `Registered ${skill.name} with ${formatCount(skill.sample_count, "example")}.${omission} It restricts nothing until a rule names it.`;
}

getElement("probe-file").accept = EXTENSIONS.map((extension) => `.${extension}`).join();
handleAction("probe-file", "change", "probe-status", inspectFile);
handleAction("probe-labels", "change", "probe-status", inspectFile);
handleAction("probe-form", "submit", "probe-status", registerSkill);
