// Downloads of the map as it is at the time slider's position.

import { fetchJson, runAction, sendRequest } from "../api.js";
import { createChoiceField, createElement, createStack } from "../dom.js";
import { state } from "../store.js";
import { ROLLBACK_MESSAGE, listRolledBackTiles, readMinimumVersions } from "../versions.js";
import { getSinceSortie } from "./changes.js";
import { createRouteQuery } from "./route.js";

const TIMEOUT_MS = 600_000;
const OBJECT_URL_LIFETIME_MS = 60_000;
const FORMATS = [
  ["pdf", "Printable plans", "PDF with your route, changes, markers and findings"],
  ["ply", "3D mesh", "PLY, coloured"],
  ["glb", "3D model", "GLB, textured, with markers"],
  ["las", "Point cloud", "LAS with tile versions"],
  ["zip", "Robot maps", "ROS PGM and YAML, zipped"],
  ["geojson", "GIS layers", "GeoJSON with plans, routes and markers"],
  ["kml", "Overlay for ATAK or Google Earth", "KML, a folder for each floor"],
  ["tif.zip", "Georeferenced plans", "GeoTIFF in UTM, zipped"],
];
const SCOPES = [
  [false, "All floors"],
  [true, "This floor"],
];

/** A tile of which the tablet has no view is exported as unknown, and needs no refusal. */
async function checkVersions(floor) {
  const minimumVersions = readMinimumVersions();
  const answer = await fetchJson(floor === null ? "status" : `floors/${floor}/plan`);
  const versions = (answer.versions ?? answer.tile_versions).map((version) => version || Infinity);
  if (listRolledBackTiles(answer.tiles ?? [...versions.keys()], versions, minimumVersions).length) {
    throw new Error(ROLLBACK_MESSAGE);
  }
}

/** The PDF has the Route tool's route, and the comparison of the Changes tool. */
function getHandoverQuery() {
  const query = { since_sortie: getSinceSortie() };
  if (!state.routeTarget) return query;
  const { floor, x, y, z, ...options } = createRouteQuery(state.routeTarget);
  return { ...query, ...options, route_floor: floor, route_x: x, route_y: y, route_z: z };
}

async function downloadExport(extension, floor) {
  if (state.layout.is_live) await checkVersions(floor);
  const response = await sendRequest(`exports/map.${extension}`, {
    query: { floor, at_s: state.atS, ...(extension === "pdf" ? getHandoverQuery() : {}) },
    timeoutMs: TIMEOUT_MS,
  });
  const download = response.headers.get("Content-Disposition").match(/filename="(.+)"/)[1];
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download }).click();
  setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MS);
}

export function createExportTool() {
  let isSingleFloor = false;
  const buttons = FORMATS.map(([extension, title, description]) => {
    const caption = createElement("span", {}, description);
    const button = createElement("button", { className: "row" }, title, caption);
    button.onclick = async () => {
      [button.disabled, caption.textContent] = [true, "Preparing…"];
      await runAction("The export failed", () =>
        downloadExport(extension, isSingleFloor ? state.floor : null),
      );
      [button.disabled, caption.textContent] = [false, description];
    };
    return button;
  });
  const scope = createChoiceField("Export", SCOPES, isSingleFloor, (value) => {
    isSingleFloor = value;
  });
  return { label: "Export", panel: createStack(scope, ...buttons) };
}
