// A banner while the tablet may lack markers of earlier sorties, with its dismissal in two taps.

import { describeError, sendRequest } from "../api.js";
import { createButton, createElement, getElement, updateChildren } from "../dom.js";
import { state, updateState, watchState } from "../store.js";

const LOSS_TEXT =
  "Only a tablet that was in contact at the end of that sortie can confirm them. Switch one on " +
  "if you can. Accepting ends this warning on all tablets, and markers that return still appear.";

async function acceptLoss(numbers, name) {
  try {
    for (const number of numbers) {
      await sendRequest(`missing-marker-sorties/${number}`, { method: "DELETE" });
    }
  } catch (error) {
    updateState({ missingMarkers: { name, problem: `Cannot accept: ${describeError(error)}.` } });
  }
}

function createChildren(numbers) {
  const name = `${numbers.length > 1 ? "sorties" : "sortie"} ${numbers.join(", ")}`;
  const createText = (text) => createElement("p", {}, text);
  const selectStep = (missingMarkers) => () => updateState({ missingMarkers });
  if (state.missingMarkers?.name !== name) {
    return [
      createText(`Markers, hazards and decisions of ${name} may be missing.`),
      createButton("Dismiss…", selectStep({ name })),
    ];
  }
  return [
    createText(state.missingMarkers.problem ?? LOSS_TEXT),
    createButton("Accept", () => acceptLoss(numbers, name)),
    createButton("Cancel", selectStep(null)), // Under the first button, for a double tap.
  ];
}

export function startMissingMarkers() {
  const banner = getElement("missing-markers-banner");
  watchState(["status", "missingMarkers"], () => {
    const numbers = state.status?.missing_marker_sorties ?? [];
    banner.hidden = !numbers.length;
    updateChildren(banner, ...(banner.hidden ? [] : createChildren(numbers)));
  });
}
