// Sets the map's position on the Earth from the two ends of a measurement.

import { describeError } from "../api.js";
import { createButton, createElement, createHint, createStack } from "../dom.js";
import { formatLength } from "../format.js";
import { refreshSite, writeSite } from "../site.js";
import { state, updateState, watchState } from "../store.js";

/** A located site that would move further than this needs a confirmation. */
const MAX_SHIFT_M = 3;
const COORDINATES = /^\s*([-+]?\d+(?:\.\d+)?)°?\s*([NS]?)[\s,;]+([-+]?\d+(?:\.\d+)?)°?\s*([EW]?)\s*$/i;

function parsePoint(text, { position }) {
  const match = text.replaceAll("−", "-").match(COORDINATES);
  const isAmbiguous = match && [1, 3].some((index) => match[index + 1] && /^-/.test(match[index]));
  if (!match || isAmbiguous) {
    throw new Error(`"${text}" is no latitude and longitude in degrees, such as 25.87297, -80.12092`);
  }
  if (Math.abs(match[1]) > 90 || Math.abs(match[3]) > 180) {
    throw new Error(`in "${text}", the latitude must come first and be at most 90, the longitude 180`);
  }
  return {
    position: position.slice(0, 2),
    latitude_deg: match[1] * (/S/i.test(match[2]) ? -1 : 1),
    longitude_deg: match[3] * (/W/i.test(match[4]) ? -1 : 1),
  };
}

async function saveKnownPoints(texts) {
  const points = texts.map((text, index) => parsePoint(text, state.measurement[index]));
  try {
    await writeSite({ points, max_shift_m: MAX_SHIFT_M });
  } catch (error) {
    if (error.status !== 409) throw error;
    const shiftM = error.body.shift_m;
    const distance = shiftM < 1000 ? formatLength(shiftM) : `${(shiftM / 1000).toFixed(0)} km`;
    const question = `The map has coordinates. Move it by ${distance}?\n\nEach latitude comes first.`;
    if (!confirm(question)) throw new Error("the map keeps its coordinates");
    await writeSite({ points });
  }
  refreshSite();
}

export function createKnownPointsForm() {
  const inputs = ["First", "Second"].map((name) =>
    createElement("input", { type: "text", ariaLabel: `${name} point`, placeholder: "25.87297, -80.12092" }),
  );
  const fields = inputs.map((input) =>
    createElement("label", { className: "field" }, createElement("span", {}, input.ariaLabel), input),
  );
  const result = createElement("p", { role: "status" });
  const button = createButton("Set coordinates", async () => {
    button.disabled = true;
    updateState({ siteOutcome: "Saving…" });
    await saveKnownPoints(inputs.map((input) => input.value)).catch((error) =>
      updateState({ siteOutcome: `Not saved: ${describeError(error)}.` }),
    );
    button.disabled = false;
    result.scrollIntoView({ block: "nearest" });
  });
  const hint = createHint("Give each tapped point's latitude and longitude. Far apart is best.");
  const summary = createElement("summary", {}, "These are known points…");
  const form = createElement("details", {}, summary, createStack(hint, ...fields, button, result));
  watchState(["measurement"], () => {
    form.hidden = state.measurement.length < 2;
    if (form.hidden) updateState({ siteOutcome: "" });
  });
  watchState(["siteOutcome"], () => (result.textContent = state.siteOutcome));
  return form;
}
