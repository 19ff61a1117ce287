"""Lists the meshes that a COLLADA file places, in double precision.

pycollada parses the file. It rounds numbers to single precision and skips what it cannot load, so
positions and translations are read again, and every node is compared with its XML.
"""

import io
import re
from collections.abc import Callable
from functools import cache
from typing import Any, Final

import collada
import numpy as np
import trimesh
from scipy.spatial.transform import Rotation
from trimesh.visual import TextureVisuals
from trimesh.visual.material import PBRMaterial

from tilemesh.world.arrays import FloatArray
from tilemesh.world.coordinates import Axis
from tilemesh.world.mesh_import.assets import AssetResolver
from tilemesh.world.mesh_import.colors import convert_to_bytes
from tilemesh.world.mesh_import.polygons import retriangulate_concave_fans
from tilemesh.world.mesh_import.text import replace_decimal_commas

_AXES: Final[dict[str, Axis]] = {"X_UP": "x", "Y_UP": "y", "Z_UP": "z"}
_NUMBERS: Final = re.compile(rb'>[-+.,\deE\s]++<|meter="[^"]*"')
_PRIMITIVES_WITHOUT_FACES: Final = re.compile(
    rb"<(linestrips|(?:triangles|trifans|tristrips|polylist|polygons|lines)"
    rb"(?=[^>]*\scount=[\"']0[\"']))\b[^>]*?(?:/>|>.*?</\1\s*>)",
    re.DOTALL,
)
_TAGS_WITHOUT_GEOMETRY: Final = (
    "asset",
    "extra",
    "instance_camera",
    "instance_light",
    "evaluate_scene",
)


class ColladaScene:
    """Raises ValueError if any geometry or transform of the scene cannot be read."""

    def __init__(
        self, data: bytes, resolver: AssetResolver, check_face_count: Callable[[int], None]
    ) -> None:
        # pycollada prefers lxml, which an extra installs, and that ends a text at a comment.
        data = re.sub(rb"<!--.*?-->", b"", data, flags=re.DOTALL)
        data = _NUMBERS.sub(lambda match: replace_decimal_commas(match[0]), data)
        # pycollada drops an instance whose material is broken, so it is not shown the bindings.
        data = re.sub(rb"(</?)bind_material\b", rb"\1extra", data)
        self.has_line_strips = b"<linestrips" in data
        data = _PRIMITIVES_WITHOUT_FACES.sub(_remove_empty_primitive, data)
        self._document = document = collada.Collada(io.BytesIO(data), ignore=[collada.DaeError])
        self._resolver = resolver
        self._materials: dict[str, PBRMaterial | None] = {}
        self._meshes: dict[tuple[Any, str | None], trimesh.Trimesh | None] = {}
        self._positions: dict[Any, FloatArray] = {}
        root = document.xmlnode
        if root.find(".//{*}ph") is not None:
            raise ValueError("polygons with holes are not supported; export it triangulated")
        unit = root.find("{*}asset/{*}unit")
        self.scale = 1.0 if unit is None else float(unit.get("meter", 1))
        if not 0 < self.scale < np.inf:
            raise ValueError(f"the unit is {self.scale} m")
        self.up_axis = _AXES[root.findtext("{*}asset/{*}up_axis", "Y_UP").strip()]
        self.has_nested_asset = any(
            not np.isclose(float(item.get("meter", 1)), self.scale)
            if item.tag.endswith("unit")
            else _AXES[item.text.strip()] != self.up_axis
            for library in ("geometries", "nodes", "visual_scenes")
            for tag in ("unit", "up_axis")
            for item in root.iterfind(f"{{*}}library_{library}//{{*}}asset/{{*}}{tag}")
        )
        """Whether a part declares a unit or an up axis other than the document's."""
        self.instances: list[tuple[FloatArray, trimesh.Trimesh | None]] = []
        """Each with its 4 x 4 transform. None stands for lines."""
        self._unused_ids = {item.get("id") for item in root.iterfind(".//{*}geometry")}
        if not document.scenes:
            raise ValueError(f"it has no readable scene{self._describe_errors()}")
        scene = document.scene or document.scenes[0]
        self._check_children(scene.xmlnode, scene.nodes)
        check_face_count(_count_faces(scene.nodes))
        for node in scene.nodes:
            self._add_node(node, np.eye(4))
        self.unused_count = len(self._unused_ids)

    def _add_node(self, node: Any, transform: FloatArray) -> None:
        if isinstance(node, collada.scene.NodeNode):
            self._add_node(node.node, transform)
        elif isinstance(node, collada.scene.Node):
            self._check_children(node.xmlnode, [*node.transforms, *node.children])
            for item in node.transforms:
                transform = transform @ _read_matrix(item)
            for child in node.children:
                self._add_node(child, transform)
        elif isinstance(node, collada.scene.ControllerNode):
            raise ValueError("skins and morphs are not supported; export it without animation")
        elif isinstance(node, collada.scene.GeometryNode):
            self._unused_ids.discard(node.geometry.id)
            bindings = node.xmlnode.iterfind(".//{*}instance_material")
            material_ids = {
                item.get("symbol"): item.get("target", "").lstrip("#") for item in bindings
            }
            for primitive in node.geometry.primitives:
                key = primitive, material_ids.get(primitive.material)
                if key not in self._meshes:
                    self._meshes[key] = self._create_mesh(*key)
                self.instances.append((transform, self._meshes[key]))

    def _check_children(self, element: Any, loaded: list[Any]) -> None:
        loaded_elements = {item.xmlnode for item in loaded}
        for child in element.iterfind("{*}*"):
            tag = child.tag.rpartition("}")[2]
            if child not in loaded_elements and tag not in _TAGS_WITHOUT_GEOMETRY:
                name = child.get("url") or child.get("id") or element.get("id", "")
                raise ValueError(f"the <{tag}> {name!r} is unreadable{self._describe_errors()}")

    def _describe_errors(self) -> str:
        return "".join(f"; {error.msg}" for error in self._document.errors[-3:])

    def _create_mesh(self, primitive: Any, material_id: str | None) -> trimesh.Trimesh | None:
        if isinstance(primitive, collada.lineset.LineSet) or not len(primitive):
            return None
        if has_polygons := isinstance(primitive, collada.polylist.Polylist):
            corner_counts = np.asarray(primitive.vcounts)
            primitive = primitive.triangleset()
        source = primitive.sources["VERTEX"][0][4]
        if source not in self._positions:
            self._positions[source] = _read_positions(source.xmlnode)
        vertices = self._positions[source][primitive.vertex_index.ravel()]
        faces = np.arange(len(vertices), dtype=np.int64).reshape(-1, 3)
        if has_polygons:
            faces = retriangulate_concave_fans(vertices, faces, corner_counts)
        mesh = trimesh.Trimesh(vertices, faces, process=False)
        if material_id and material_id not in self._materials:
            self._materials[material_id] = self._create_material(material_id)
        if material := self._materials.get(material_id or ""):
            uvs = zip(primitive.texcoordset, primitive.texcoord_indexset, strict=True)
            uv = next((values[indices.ravel()] for values, indices in uvs), None)
            mesh.visual = TextureVisuals(uv, material)  # type: ignore[no-untyped-call]
        for offset, *_, colors in primitive.sources.get("COLOR", ())[:1]:
            indices = primitive.index[:, :, offset].ravel()
            mesh.vertex_attributes["color"] = convert_to_bytes(colors.data[:, :3])[indices]
        return mesh

    def _create_material(self, material_id: str) -> PBRMaterial | None:
        if material_id not in self._document.materials:
            self._resolver.missing_names.add(f"the material {material_id!r}")
            return None
        diffuse = self._document.materials[material_id].effect.diffuse
        if not isinstance(diffuse, collada.material.Map):
            return PBRMaterial(baseColorFactor=diffuse)  # type: ignore[no-untyped-call]
        image = self._resolver.open_image(diffuse.sampler.surface.image.path)
        return PBRMaterial(baseColorTexture=image) if image else None  # type: ignore[no-untyped-call]


def _remove_empty_primitive(match: re.Match[bytes]) -> bytes:
    """pycollada drops the whole geometry that holds one. Faces with a wrong count are kept."""
    has_faces = match[1] != b"linestrips" and re.search(rb"<p>\s*\d", match[0])
    return match[0] if has_faces else b""


def _count_faces(nodes: list[Any]) -> int:
    """Return a lower bound on the instantiated faces, in time linear in the file's size."""

    @cache
    def count_node_faces(node: Any) -> int:
        if isinstance(node, collada.scene.GeometryNode):
            primitives = node.geometry.primitives
            return sum(
                len(item) for item in primitives if not isinstance(item, collada.lineset.LineSet)
            )
        return sum(map(count_node_faces, getattr(node, "children", ())))

    return sum(map(count_node_faces, nodes))


def _read_positions(source: Any) -> FloatArray:
    """Apply the accessor, in which a parameter without a name is skipped."""
    numbers = np.fromstring(source.findtext("{*}float_array"), sep=" ")
    accessor = source.find("{*}technique_common/{*}accessor")
    names = [item.get("name") for item in accessor.iterfind("{*}param")]
    columns = [index for index, name in enumerate(names) if name or len(names) == 3][:3]
    stride = max(int(accessor.get("stride", 1)), len(names))
    starts = np.arange(int(accessor.get("offset", 0)), len(numbers) - columns[2], stride)
    return np.asarray(numbers[np.add.outer(starts, columns)])


def _read_matrix(transform: Any) -> FloatArray:
    matrix = np.array(transform.matrix, np.float64)
    numbers = np.fromstring(transform.xmlnode.text, sep=" ")
    if isinstance(transform, collada.scene.MatrixTransform):
        matrix = numbers.reshape(4, 4)
    elif isinstance(transform, collada.scene.TranslateTransform):
        matrix[:3, 3] = numbers
    elif isinstance(transform, collada.scene.ScaleTransform):
        matrix[:3, :3] = np.diag(numbers)
    elif isinstance(transform, collada.scene.RotateTransform) and numbers[:3].any():
        vector = numbers[:3] / np.linalg.norm(numbers[:3]) * numbers[3]
        matrix[:3, :3] = Rotation.from_rotvec(vector, degrees=True).as_matrix()
    elif isinstance(transform, collada.scene.LookAtTransform):
        eye, target, up = numbers.reshape(3, 3)
        right = np.cross(up, eye - target)
        axes = np.column_stack([right, np.cross(eye - target, right), eye - target])
        matrix = np.eye(4)
        matrix[:3, :3], matrix[:3, 3] = axes / np.linalg.norm(axes, axis=0), eye
    return matrix
