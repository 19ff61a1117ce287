"""Quadrotors of a Crazyflie's size in a building, with their position and attitude controllers.

The controllers set only the four motors. A drone collides with the building's triangles, but not
with another drone.
"""

from typing import Any, Final

import mujoco
import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector
from tilemesh.world.building import Building

STEP_S: Final = 0.005
HALF_HEIGHT_M: Final = 0.015
_HALF_WIDTH_M: Final = 0.055
"""With the propellers."""
_MASS_KG: Final = 0.035
_INERTIA_KG_M2: Final = np.array([2.0e-5, 2.0e-5, 3.5e-5])
_MAX_THRUST_N: Final = 0.17
_MOTOR_LAG_S: Final = 0.02
_MOTORS: Final = 0.0325 * np.array([[1, 1], [-1, 1], [-1, -1], [1, -1]])
_YAW_TORQUES_M: Final = 0.006 * np.array([1, -1, 1, -1])
"""Per newton of thrust."""
_MIXER: Final = np.linalg.inv([np.ones(4), _MOTORS[:, 1], -_MOTORS[:, 0], _YAW_TORQUES_M])
_GRAVITY_M_S2: Final = np.array([0, 0, 9.81])
_POSITION_GAIN, _VELOCITY_GAIN, _MAX_ACCELERATION_M_S2 = 9.0, 5.0, 6.0
_ATTITUDE_GAINS: Final = np.array([350.0, 350.0, 100.0])
_RATE_GAINS: Final = np.array([28.0, 28.0, 14.0])
_MAX_YAW_ERROR_RAD: Final = 0.5
_POSITION_STAGES: Final = (
    mujoco.mj_kinematics,
    mujoco.mj_comPos,
    mujoco.mj_makeM,
    mujoco.mj_factorM,
    mujoco.mj_collision,
    mujoco.mj_makeConstraint,
    mujoco.mj_island,
    mujoco.mj_projectConstraint,
    mujoco.mj_transmission,
)
"""Those of `mj_step` but `mj_flex`, which would rebuild the building's bounding boxes each time."""
_MEMORY_BYTES_PER_FACE: Final = 200
_STATIC: Final = {"contype": 1, "conaffinity": 0}


def weld_triangles(triangles: NDArray[Any]) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
    """Return the vertices and faces of (count, 3, 3) corners. MuJoCo refuses flat triangles."""
    triangles = triangles.astype(np.float64)
    normals = np.cross(triangles[:, 1] - triangles[:, 0], triangles[:, 2] - triangles[:, 0])
    corners = triangles[np.linalg.norm(normals, axis=1) > 1e-8].reshape(-1, 3)
    vertices, indices = np.unique(corners, axis=0, return_inverse=True)
    return vertices, indices.reshape(-1, 3)


class Airframes:
    """Arrays have a row for each drone, in the building's coordinates."""

    def __init__(self, building: Building, pad: Vector, yaws_rad: NDArray[np.float64]) -> None:
        """The drones stand on an invisible launch pad, whose top has its centre at `pad`."""
        spec, count = mujoco.MjSpec(), len(yaws_rad)
        spec.option.timestep, spec.option.density = STEP_S, 1.2
        spec.option.integrator = mujoco.mjtIntegrator.mjINT_IMPLICITFAST
        spec.memory = (32 << 20) + _MEMORY_BYTES_PER_FACE * len(building.faces)
        _add_building(spec, building, pad)
        for index, yaw_rad in enumerate(yaws_rad):
            _add_drone(spec, index, np.add(pad, (0, 0, HALF_HEIGHT_M)), yaw_rad)
        self._model = spec.compile()
        self._data = data = mujoco.MjData(self._model)
        mujoco.mj_forward(self._model, data)
        self.positions, self.quaternions = np.split(data.qpos.reshape(count, 7), [3], axis=1)
        """The scalar comes first."""
        self.velocities, self._body_rates = np.split(data.qvel.reshape(count, 6), 2, axis=1)
        self.rotations = data.xmat[1:].reshape(count, 3, 3)
        self.is_powered = np.zeros(count, np.bool_)
        self.target_positions, self.target_velocities, self.target_accelerations = np.zeros(
            (3, count, 3)
        )
        self.target_yaws_rad = np.zeros(count)

    @property
    def time_s(self) -> float:
        return float(self._data.time)

    def list_touching_drones(self) -> set[int]:
        geoms = self._data.contact.geom.ravel()
        return set((self._model.geom_bodyid[geoms[geoms >= 0]] - 1).tolist()) - {-1}

    def advance(self) -> None:
        """Run one `STEP_S`."""
        if self.is_powered.any():
            thrusts_n = self._compute_thrusts() * self.is_powered[:, None]
            self._data.ctrl[:] = thrusts_n.ravel()
        else:
            self._data.ctrl[:] = 0
        for run_stage in _POSITION_STAGES:
            run_stage(self._model, self._data)
        mujoco.mj_forwardSkip(self._model, self._data, mujoco.mjtStage.mjSTAGE_POS, True)
        mujoco.mj_implicit(self._model, self._data)
        self.target_positions += STEP_S * self.target_velocities

    def _compute_thrusts(self) -> NDArray[np.float64]:
        """A geometric controller: the thrust's axis follows the needed acceleration."""
        force = _POSITION_GAIN * (self.target_positions - self.positions)
        force += _VELOCITY_GAIN * (self.target_velocities - self.velocities)
        force += self.target_accelerations
        lengths = np.sqrt((force * force).sum(axis=1, keepdims=True))
        force = force / np.maximum(1, lengths / _MAX_ACCELERATION_M_S2) + _GRAVITY_M_S2
        body_force = np.einsum("nij,ni->nj", self.rotations, force)
        yaws_rad = np.arctan2(self.rotations[:, 1, 0], self.rotations[:, 0, 0])
        turns_rad = (self.target_yaws_rad - yaws_rad + np.pi) % (2 * np.pi) - np.pi
        errors_rad = np.column_stack(
            [
                np.arctan2(-body_force[:, 1], body_force[:, 2]),
                np.arctan2(body_force[:, 0], body_force[:, 2]),
                turns_rad.clip(-_MAX_YAW_ERROR_RAD, _MAX_YAW_ERROR_RAD),
            ]
        )
        torques = _INERTIA_KG_M2 * (_ATTITUDE_GAINS * errors_rad - _RATE_GAINS * self._body_rates)
        return np.asarray(np.column_stack([_MASS_KG * body_force[:, 2], torques]) @ _MIXER.T)


def _add_building(spec: Any, building: Building, pad: Vector) -> None:
    """A mesh would collide as its convex hull, and a rigid flex collides triangle by triangle."""
    vertices, faces = weld_triangles(building.vertices[building.faces])
    spec.add_flex(
        name="building",
        dim=2,
        radius=0.003,
        vert=vertices.ravel(),
        vertbody=["world"],
        elem=faces.ravel(),
        selfcollide=mujoco.mjtFlexSelf.mjFLEXSELF_NONE,
        solref=(2 * STEP_S, 1),
        **_STATIC,
    )
    kinds, ground = mujoco.mjtGeom, (0, 0, min(building.bounds[0][2], pad[2] - 0.01))
    spec.worldbody.add_geom(type=kinds.mjGEOM_PLANE, size=(0, 0, 1), pos=ground, **_STATIC)
    pad_center = np.subtract(pad, (0, 0, 0.01))
    spec.worldbody.add_geom(type=kinds.mjGEOM_BOX, size=(0.1, 0.1, 0.01), pos=pad_center, **_STATIC)


def _add_drone(spec: Any, index: int, position: NDArray[np.float64], yaw_rad: float) -> None:
    body = spec.worldbody.add_body(
        pos=position,
        quat=(np.cos(yaw_rad / 2), 0, 0, np.sin(yaw_rad / 2)),
        ipos=(0, 0, 0),
        mass=_MASS_KG,
        inertia=_INERTIA_KG_M2,
        explicitinertial=True,
    )
    body.add_freejoint()
    body.add_geom(
        type=mujoco.mjtGeom.mjGEOM_BOX,
        size=(_HALF_WIDTH_M, _HALF_WIDTH_M, HALF_HEIGHT_M),
        contype=0,
        conaffinity=1,
        solref=(2 * STEP_S, 1),
    )
    for motor, ((x, y), torque_m) in enumerate(zip(_MOTORS, _YAW_TORQUES_M, strict=True)):
        site = body.add_site(name=f"motor-{index}-{motor}", pos=(x, y, 0))
        actuator = spec.add_actuator(
            target=site.name,
            trntype=mujoco.mjtTrn.mjTRN_SITE,
            gear=(0, 0, 1, 0, 0, torque_m),
            ctrlrange=(0, _MAX_THRUST_N),
            dyntype=mujoco.mjtDyn.mjDYN_FILTEREXACT,
        )
        actuator.dynprm[0] = _MOTOR_LAG_S
