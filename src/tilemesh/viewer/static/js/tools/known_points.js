// Sets the map's position on the Earth from the two ends of a measurement.

import { describeError, sendRequest } from "../api.js";
import { createButton, createElement, createHint, createStack } from "../dom.js";
import { refreshSite } from "../site.js";
import { state, watchState } from "../store.js";

const COORDINATES = /^\s*([-+]?\d+(?:\.\d+)?)°?\s*([NS]?)[\s,;]+([-+]?\d+(?:\.\d+)?)°?\s*([EW]?)\s*$/i;

function parsePoint(text, { position }) {
  const match = text.replaceAll("−", "-").match(COORDINATES);
  const isAmbiguous = match && [1, 3].some((index) => match[index + 1] && /^-/.test(match[index]));
  if (!match || isAmbiguous) {
    throw new Error(`"${text}" is no latitude and longitude in degrees, such as 25.87297, -80.12092`);
  }
  return {
    position: position.slice(0, 2),
    latitude_deg: match[1] * (/S/i.test(match[2]) ? -1 : 1),
    longitude_deg: match[3] * (/W/i.test(match[4]) ? -1 : 1),
  };
}

async function saveKnownPoints(texts) {
  const points = texts.map((text, index) => parsePoint(text, state.measurement[index]));
  const response = await sendRequest("site", { method: "PUT", body: { points } });
  const { heading_deg: headingDeg, mismatch_m: mismatchM } = await response.json();
  refreshSite();
  const outcome = response.status === 202 ? "Pending: only this tablet has them yet" : "Saved";
  const fit = `The top of the plan faces ${headingDeg.toFixed(0)}°`;
  return `${outcome}. ${fit}, and the distances differ by ${mismatchM.toFixed(1)} m.`;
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
    [button.disabled, result.textContent] = [true, "Saving…"];
    result.textContent = await saveKnownPoints(inputs.map((input) => input.value)).catch(
      (error) => `Not saved: ${describeError(error)}.`,
    );
    button.disabled = false;
    result.scrollIntoView({ block: "nearest" });
  });
  const hint = createHint("Give each tapped point's latitude and longitude. Far apart is best.");
  const summary = createElement("summary", {}, "These are known points…");
  const form = createElement("details", {}, summary, createStack(hint, ...fields, button, result));
  watchState(["measurement"], () => {
    form.hidden = state.measurement.length < 2;
    if (form.hidden) result.textContent = "";
  });
  return form;
}
