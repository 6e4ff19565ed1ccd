"""Has Capytaine write the system for the sources on a floating platform in heave, and solve it.

usage: floating_body.py FOLDER. It runs in the Python of `scripts/install-conda capytaine`.
"""

import sys
from pathlib import Path

import capytaine as cpt
import numpy as np


def platform() -> cpt.FloatingBody:
    """Three columns of different widths, and a sphere between them."""
    columns = [cpt.mesh_vertical_cylinder(length=8, radius=radius, center=(x, y, -2.9),
                                          resolution=(4, 24, 22))
               for radius, x, y in ((1.0, 6, 0), (1.4, -3, 5), (1.8, -3, -5))]
    mesh = cpt.mesh_sphere(radius=2, center=(0, 0, -5), resolution=(18, 24)).join_meshes(*columns)
    body = cpt.FloatingBody(mesh.immersed_part())
    body.add_translation_dof(name="Heave")
    return body


def main(folder: Path) -> None:
    problem = cpt.RadiationProblem(body=platform(), omega=1.3)
    solver = cpt.BEMSolver(green_function=cpt.Delhommeau(tabulation_nr=200, tabulation_nz=100,
                                                         tabulation_cache_dir=None))
    mesh = problem.body.mesh
    _, k = solver.engine.build_matrices(mesh, mesh, problem.free_surface, problem.water_depth,
                                        problem.wavenumber, solver.green_function)
    np.save(folder / "A.npy", np.ascontiguousarray(k))
    np.save(folder / "b.npy", problem.boundary_condition)
    np.save(folder / "sources.npy", solver.solve(problem, keep_details=True).sources)


main(Path(sys.argv[1]))
