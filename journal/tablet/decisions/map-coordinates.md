# Map coordinates

## The problem

A trial as a rescue team found that nothing reached the command post: no export had coordinates, and `plan` refused bounds in UTM.

## Decisions

| Question | Choice | Why not the other |
|---|---|---|
| Where the transform lives | On the tablet. Nodes keep local metres | Single precision resolves 0.25 m at a UTM northing. Coordinates that the operator gives in flight would also have to move every tile |
| Local to WGS84 | PROJ's topocentric frame | A rotation and a shift in UTM ignore grid convergence, which reaches 3° at a zone's edge, or 5 m at 100 m |
| The operator's points | A register beside the markers | A file on one tablet would give two tablets different coordinates for one victim |
| An unknown height | None is written | A default of 0 would look like a measurement |
| Outlines of areas | The exact union of pixel runs, by Shapely | Contours cut corners, so white floor would reach into a hole's pixel |
| GeoTIFF | Pillow, with three tags | Rasterio is 107 MB for the same file. It serves the tests as the independent reader |
| Cursor-on-Target | A command of its own that reads the HTTP API | An option of the viewer would have to pass through five commands and the hardware API, and a slow server could delay the page. One socket needs no further library |
| A turned plan | Resampled to north up, at twice the resolution | At the same resolution, nearest sampling can skip a pixel, and so a hole |

The tests compare with geodesics from `pyproj.Geod`, which shares no formula with the topocentric frame. At four sites in both hemispheres, LAS points agree within 3 mm. For 200 random sites
and headings, two exact points give positions within 1 cm at 420 m.

## Wrong first drafts

- All unverified floor was one class, which dropped "low headroom" where it matters most.
- A route whose target lies beside a hazard has no hazard stretch, so it was exported without a warning. Its name now says it.
- The scenario's error messages found a table's type from its default value, and crashed for an optional table or a list of tables.

## Not done

A later sortie's plan keeps the scenario's `[site]`; only the register has the operator's. Findings, and a route that the operator has chosen, are not exported.
