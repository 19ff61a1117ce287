// The choice of tool. A tool is {label, panel, handlePick(point)} and decides what a tap does.

import { fillChoice, getElement } from "../dom.js";
import { state, updateState, watchState } from "../store.js";
import { createChangesTool } from "./changes.js";
import { createExportTool } from "./export.js";
import { createFindingsTool } from "./findings.js";
import { createInspectTool } from "./inspect.js";
import { MarkerTool } from "./marker.js";
import { createMeasureTool } from "./measure.js";
import { PictureTool } from "./picture.js";
import { createPriorityTool } from "./priority.js";
import { createRosterTool } from "./roster.js";
import { createRouteTool } from "./route.js";

/** The tools that answer a tap at the top of their panel. */
const PANEL_TOOLS = ["inspect", "route", "marker"];

/** Returns the handler for taps on the map. */
export function startToolbox() {
  const tools = {
    inspect: createInspectTool(),
    findings: createFindingsTool(),
    route: createRouteTool(),
    marker: new MarkerTool(),
    measure: createMeasureTool(),
    picture: new PictureTool(),
    priority: createPriorityTool(),
    changes: createChangesTool(),
    export: createExportTool(),
    roster: createRosterTool(),
  };
  const options = Object.entries(tools).map(([name, tool]) => [name, tool.label]);
  fillChoice(getElement("tool-choice"), options, state.tool, (tool) =>
    updateState({ tool, selection: null, isExpanded: false }),
  );
  watchState(["tool"], () => {
    const buttons = getElement("tool-choice").children;
    options.forEach(([name], index) => (buttons[index].ariaPressed = name === state.tool));
  });
  // An error describes an action in one context, and ends with it.
  watchState(["tool", "view", "floor", "atS", "isConnected"], () => {
    if (state.isConnected) updateState({ error: null });
  });
  watchState(["tool"], () => {
    const [container, { panel }] = [getElement("tool-panel"), tools[state.tool]];
    if (container.contains(panel)) return;
    container.replaceChildren(panel);
    container.scrollTop = 0; // A tool's result and its warnings are at the top.
  });
  return (point) => {
    tools[state.tool].handlePick?.(point);
    if (!PANEL_TOOLS.includes(state.tool)) return;
    updateState({ isExpanded: false });
    getElement("tool-panel").scrollTop = 0;
  };
}
