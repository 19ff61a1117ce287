// The cutaway controls of the 3D view, and the time slider of a finished run.

import { fillChoice, getElement } from "../dom.js";
import { formatLength } from "../format.js";
import { getGridSize } from "../grid.js";
import { state, updateState, watchState } from "../store.js";

function startCutaway() {
  const options = [
    [true, "This floor"],
    [false, "With floors below"],
  ];
  fillChoice(getElement("isolation-choice"), options, state.isIsolated, (isIsolated) =>
    updateState({ isIsolated }),
  );
  const floorHeightsM = state.layout.floors.map((floor) => floor.top_m - floor.level_m);
  for (const [id, key, max] of [
    ["cut-height", "cutHeightM", Math.max(...floorHeightsM) + 0.5],
    ["cut-depth", "cutDepthM", getGridSize()[1]],
  ]) {
    const slider = Object.assign(getElement(id), { max, value: state[key] });
    slider.oninput = () => updateState({ [key]: slider.valueAsNumber });
    watchState([key], () => {
      getElement(`${id}-value`).value = formatLength(state[key]);
    });
  }
  watchState(["view"], () => {
    getElement("scene-controls").hidden = state.view !== "scene";
  });
}

function startTimeline() {
  const slider = getElement("time");
  const timeline = getElement("timeline");
  slider.oninput = () => updateState({ atS: slider.valueAsNumber, progress: null, route: null });
  watchState(["status"], () => {
    if (!state.status || !timeline.hidden) return;
    slider.max = Math.ceil(state.status.t);
    slider.value = slider.max;
    timeline.hidden = false;
  });
}

export function startSliders() {
  startCutaway();
  if (!state.layout.is_live) startTimeline();
}
