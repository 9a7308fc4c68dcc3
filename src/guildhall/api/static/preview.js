// The preview of a month that is not settled, together with the selected member's breakdown of that preview.

import { fetchJson, loadCachedValue } from "./api.js";

const MAX_ATTEMPT_COUNT = 5;

// Two panels show the member's amount, so they share one result.
export function loadExplainedPreview({ month, member }, revenueCents) {
  return loadCachedValue(`preview of ${month} for ${member} at ${revenueCents}`, async () => {
    const query = `revenue_cents=${revenueCents}`;
    for (let attempt = 1; ; attempt++) {
      const preview = await fetchJson(getPreviewPath(month, revenueCents));
      const breakdown = await fetchJson(`/months/${month}/breakdowns/${member}?${query}&end_step=${preview.end_step}`);
      // They differ only if an adjustment or the month's end came between the two requests.
      const cents = new Map(Object.entries(preview.amounts)).get(member) ?? 0;
      if (cents === breakdown.amount_cents || attempt === MAX_ATTEMPT_COUNT) return { preview, breakdown };
    }
  });
}

export const getPreviewPath = (month, cents) => `/months/${month}/settlement/preview?revenue_cents=${cents}`;
