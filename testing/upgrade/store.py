#!/usr/bin/env python3
"""Has a built checkout write a catalog and a backup, and stores them for StoredDataTest.

    testing/upgrade/store.py CHECKOUT NAME
"""

import argparse
import json
import tempfile
import time
import zipfile
from contextlib import closing
from pathlib import Path

import contents
from cluster import HTTP, RELAYS, Cluster

STORED = Path(__file__).resolve().parents[2] / "coordinator/server/src/test/resources/stored"


def record(checkout: Path, folder: Path) -> object:
    """Leaves a catalog in the folder, as a crash would, and returns the backup of its end."""
    with closing(Cluster(folder)) as cluster:
        cluster.start_member(checkout)
        cluster.start_coordinators_and_relays(checkout)
        contents.fill_snapshot(cluster, checkout)
        contents.fill_tail(cluster, checkout)
        cluster.start_agent(checkout, "a1-twin", "fra", 1)
        cluster.kill("hot")
        time.sleep(15)
        cluster.kill(*RELAYS)
        contents.write(cluster, "PUT", "coordinators/c2/drain")
        backup = cluster.get("backup")
        cluster.kill(*HTTP)
        return backup


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("name")
    arguments = parser.parse_args()
    target = STORED / f"{arguments.name}.zip"
    if target.exists():
        parser.error(f"{target} exists, and stored data is never made again")
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        backup = record(arguments.checkout.resolve(), folder)
        with zipfile.ZipFile(target, "x", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            archive.writestr("backup.json", json.dumps(backup))
            for file in sorted((folder / "catalog").rglob("*")):
                archive.write(file, file.relative_to(folder))


if __name__ == "__main__":
    main()
