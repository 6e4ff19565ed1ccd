#!/usr/bin/python3
"""How often the verdict is wrong, on fresh draws: bench/verdict_rates.py CLIENT_CONFIG [SEED [DRAWS]]

A system is spoiled if it floats, or if the change of its numbers moves x by over a tenth. All are float64.
"""
import sys
import warnings
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Iterator, NamedTuple

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

import farsolve

Array = NDArray[np.float64]
System = tuple[Array, Array]


class Draw(NamedTuple):
    kind: str
    way: str
    a: Array
    b: Array


def typed(random: Generator, *choices: float) -> float:
    return float(random.choice(choices))


def bending(stiffness: float, span: float) -> Array:
    m, s = 6 * span, 2 * span * span
    return stiffness / span**3 * np.array([[12, m, -12, m], [m, 2 * s, -m, s], [-12, -m, 12, -m],
                                           [m, s, -m, 2 * s]])


def without(held: list[int], a: Array, b: Array) -> System:
    return np.delete(np.delete(a, held, 0), held, 1), np.delete(b, held)


def beam(random: Generator, is_held: bool) -> System:
    members = int(random.choice([3, 4, 6, 9, 10, 16, 20, 40, 60]))
    stiffness = typed(random, 210e9, 200e9, 30e9, 70e9) * typed(random, 1.943e-5, 8.356e-5, 6.75e-4, 1e-4)
    member = bending(stiffness, typed(random, 4, 6, 7.2, 10, 12.5) / members)
    a = np.zeros((2 * members + 2,) * 2)
    for at in range(0, 2 * members, 2):
        a[at:at + 4, at:at + 4] += member
    supports = ([0, 1], [0, -2]) if is_held else ([0], [])
    return without(supports[random.integers(2)], a, -1000. * (np.arange(len(a)) % 2 == 0))


def frame(random: Generator, is_held: bool) -> System:
    storeys, row = int(random.integers(1, 4)), int(random.integers(2, 5))
    young, area = typed(random, 30e9, 200e9, 210e9), typed(random, 0.09, 0.01, 5.38e-3)
    stiffness = young * typed(random, 6.75e-4, 1e-4, 8.356e-5)
    width, height = typed(random, 4, 5, 6, 7.5), typed(random, 3, 3.5, 4)
    a = np.zeros((3 * row * (storeys + 1),) * 2)
    columns = [(p, p + row, height, 0, 1) for p in range(storeys * row)]
    girders = [(p, p + 1, width, 1, 0) for p in range(row, (storeys + 1) * row) if (p + 1) % row]
    for p, q, span, c, s in columns + girders:
        member, turn = np.zeros((6, 6)), np.kron(np.eye(2), np.array([[c, s, 0], [-s, c, 0], [0, 0, 1]]))
        member[0::3, 0::3] = young * area / span * np.array([[1, -1], [-1, 1]])
        member[np.ix_([1, 2, 4, 5], [1, 2, 4, 5])] = bending(stiffness, span)
        places = np.r_[3 * p:3 * p + 3, 3 * q:3 * q + 3]
        a[np.ix_(places, places)] += turn.T @ member @ turn
    return without(list(range(3 * row if is_held else 2)), a, 5e3 * (np.arange(len(a)) % (3 * row) == 0))


def net(random: Generator, is_held: bool) -> System:
    n = int(random.integers(20, 120))
    springs = np.triu(np.tril(random.uniform(1, 10, (n, n)), int(random.choice([1, 5, n]))), 1)
    springs += springs.T
    ground = is_held * typed(random, 5, 0.1, 1e-3) * (np.arange(n) == 0)
    return np.diag(springs.sum(1) + ground) - springs, 1. * (np.arange(n) == n - 1)


def truss(random: Generator, is_held: bool) -> System:
    nodes = int(random.integers(8, 40))
    places, a = random.standard_normal((nodes, 2)), np.zeros((2 * nodes,) * 2)
    for p in range(nodes):
        for q in range(p + 1, min(nodes, p + 6)):
            strain = np.zeros(2 * nodes)
            strain[2 * p:2 * p + 2], strain[2 * q:2 * q + 2] = places[p] - places[q], places[q] - places[p]
            a += 2.1e7 * np.outer(strain, strain)
    return without(list(range(4 if is_held else 2 * random.integers(2))), a, random.standard_normal(len(a)))


def conditioned(random: Generator, is_held: bool) -> System:
    n = int(random.integers(20, 80))
    u, _, v = np.linalg.svd(random.standard_normal((n, n)))
    sizes = np.logspace(0, -random.uniform(2, 12), n) * (is_held | (np.arange(n) < n - 1))
    a = u * sizes @ v
    return a, a @ random.standard_normal(n)


def spoilers(random: Generator) -> dict[str, Callable[[Array], Array]]:
    digits = int(random.integers(4, 10))
    printed = np.vectorize(lambda number: float(f"{number:.{digits - 1}e}"))

    def single(a: Array) -> Array:
        return a.astype("f").astype("d")

    def cut(a: Array) -> Array:
        power = 10. ** (digits - 1 - np.floor(np.log10(abs(a).max())))
        units = np.trunc(a * power)
        return np.asarray(units / power if power >= 1 else units * round(1 / power))

    def mostly(a: Array) -> Array:
        return np.asarray(np.where(np.arange(len(a)) % 12 == 5, a.T, printed(a.T)).T)

    return {"printed": printed, "float32": single, "cut to decimals": cut, "a few exact rows": mostly,
            "printed, in other units": lambda a: 9.81 * printed(a / 9.81),
            "float32, in other units": lambda a: 9.81 * single(a / 9.81),
            "noise": lambda a: a * (1 + 10.**-digits * random.standard_normal(a.shape))}


def draws(random: Generator) -> Iterator[Draw]:
    for model in beam, frame, net, truss, conditioned:
        for _ in range(4):
            yield Draw("exact", model.__name__, *model(random, True))
        for way, spoil in spoilers(random).items():
            a, b = model(random, False)
            if not np.array_equal(spoil(a), a):
                yield Draw("spoiled", way, spoil(a), b)
            a, b = model(random, True)
            x = np.linalg.solve(a, b)
            for name, changed in (way, (spoil(a), b)), ("loads", (a, spoil(b))):
                off = abs(np.linalg.lstsq(*changed, rcond=0)[0] - x).max() / abs(x).max()
                if off > 0.1 or (off < 0.01 and name == way):
                    yield Draw("spoiled" if off > 0.1 else "rounded harmlessly", name, *changed)


def main(config: str, seed: str = "1", count: str = "10") -> None:
    warnings.simplefilter("ignore")
    client, random = farsolve.Client(config), np.random.default_rng(int(seed))
    systems = [draw for _ in range(int(count)) for draw in draws(random)]

    def ending(draw: Draw) -> str:
        job = client.submit(draw.a, draw.b, keep="none")
        job.wait()
        status = job.status()
        return "refused" if status.state != "solved" else "warned" if status.warning else "silent"

    counts: Counter[tuple[str, str, str]] = Counter()
    with ThreadPoolExecutor(8) as pool:
        for draw, end in zip(systems, pool.map(ending, systems)):
            counts.update([(draw.kind, draw.way, end), (draw.kind, "(all)", end)])
    for kind, way in sorted({key[:2] for key in counts}):
        print(f"{kind:20}{way:26}",
              *(f"{counts[kind, way, end]:4} {end}" for end in ("refused", "warned", "silent")))


if __name__ == "__main__":
    main(*sys.argv[1:])
