// The page's panels. Each loads and fails by itself, and never shows the content of another selection.

import { loadBreakdown } from "./breakdown.js";
import { loadDraft } from "./draft.js";
import { createNote, getElement, setContent } from "./elements.js";
import { loadEntries } from "./entries.js";
import { SELECTION_ERROR_TEXTS } from "./errors.js";
import { createHealthPanel, loadCertificates, loadRestoreNotice } from "./health.js";
import { loadBalance, loadExpectedShare, loadExplanation, loadMemberStatus } from "./member.js";
import { loadMembers } from "./members.js";
import { createMetrics, createPauseNotice, createTrainingPanel } from "./overview.js";
import { loadProfile } from "./profile.js";
import { loadTaskHistory, loadTasks } from "./quality.js";
import { getSelection } from "./selection.js";
import { loadSettlement } from "./settlement.js";
import { loadSkills } from "./skills.js";
import { loadStep } from "./step.js";
import { loadTrial } from "./trial.js";

// On a touch screen, :hover persists after a tap.
const INTERACTION_SELECTOR = `:has(:focus-visible), ${matchMedia("(hover: hover)").matches ? ":hover" : ":active"}`;

class Panel {
  // selectionNames lists the values of the selection on which the result of loadContent depends.
  // That result is the content, or a function that creates it from the current value of a search field.
  constructor(id, loadContent, selectionNames = []) {
    this.element = getElement(id);
    this.loadContent = loadContent;
    this.selectionNames = selectionNames;
    // The key of the selection that the content describes, or null while there is no content.
    this.contentKey = null;
    this.content = [];
    // The data-key of the link that had the focus when the content was cleared.
    this.focusedKey = null;
  }

  getKey(selection) {
    return JSON.stringify(this.selectionNames.map((name) => selection[name]));
  }

  // Call this as soon as the selection changes, because the request for the new content may never succeed.
  clearOutdatedContent() {
    if (this.contentKey === null || this.contentKey === this.getKey(getSelection())) return;
    this.contentKey = null;
    // Keeping the height prevents the page from scrolling while the new content loads.
    this.element.style.minHeight = `${this.element.offsetHeight}px`;
    if (this.element.contains(document.activeElement)) {
      this.focusedKey = document.activeElement.dataset.key ?? this.focusedKey;
      this.element.tabIndex = -1;
      this.element.focus({ preventScroll: true });
    }
    this.showContent(createNote("Not loaded yet."));
  }

  // If the new content lacks the link, as on the first or last page, the panel itself keeps the focus.
  restoreFocus() {
    const link = [...this.element.querySelectorAll("a")].find((each) => each.dataset.key === this.focusedKey);
    if (document.activeElement === this.element) link?.focus({ preventScroll: true });
    this.focusedKey = null;
  }

  // Shows nothing once signal is aborted. In an outage, dims the content and throws.
  async refreshContent(inputs, signal) {
    const key = this.getKey(inputs.selection);
    let content;
    try {
      content = await this.loadContent(inputs);
    } catch (error) {
      if (!(error.status in SELECTION_ERROR_TEXTS)) {
        if (!signal.aborted) this.markStale();
        throw error;
      }
      content = createNote(SELECTION_ERROR_TEXTS[error.status]);
    }
    if (signal.aborted || key !== this.getKey(getSelection())) return;
    this.element.classList.remove("stale");
    // Entries must not move while the user is choosing one.
    if (key === this.contentKey && this.element.querySelector(".timeline")?.matches(INTERACTION_SELECTOR)) return;
    this.contentKey = key;
    this.element.style.minHeight = "";
    this.showContent(content);
    this.restoreFocus();
  }

  showContent(content = this.content) {
    this.content = content;
    setContent(this.element.id, typeof content === "function" ? content() : content);
  }

  markStale() {
    this.element.classList.add("stale");
  }
}

// A cooperative without members has no selected member.
function createMemberPanel(id, loadContent, selectionNames = []) {
  const loadIfSelected = (inputs) => (inputs.selection.member === null ? [] : loadContent(inputs));
  return new Panel(id, loadIfSelected, ["member", ...selectionNames]);
}

export const PANELS = [
  new Panel("restore", loadRestoreNotice),
  new Panel("pause", createPauseNotice),
  new Panel("metrics", createMetrics),
  new Panel("training", createTrainingPanel),
  new Panel("health", createHealthPanel),
  new Panel("certificates", loadCertificates),
  new Panel("tasks", loadTasks),
  new Panel("task-history", loadTaskHistory, ["task"]),
  new Panel("members", loadMembers),
  createMemberPanel("member", loadMemberStatus),
  createMemberPanel("balance", loadBalance),
  createMemberPanel("share", loadExpectedShare),
  createMemberPanel("entries", loadEntries, ["entries"]),
  createMemberPanel("explanation", loadExplanation),
  createMemberPanel("profile", loadProfile, ["profile"]),
  new Panel("draft", loadDraft),
  new Panel("skills", loadSkills),
  new Panel("trial", loadTrial, ["revenue"]),
  new Panel("step", loadStep, ["step"]),
  new Panel("settlement", loadSettlement, ["month", "revenue"]),
  createMemberPanel("breakdown", loadBreakdown, ["month", "revenue"]),
];

export const getPanel = (id) => PANELS.find((panel) => panel.element.id === id);
