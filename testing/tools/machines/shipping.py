"""Copies the parts of a record to the judge's machine while they are written.

A shipment is a series of pieces of files, each a line of JSON and then its bytes. An empty line
ends it, and the collector sends one back when it has written them all.
"""

import json
import os
import socket
import socketserver
from array import array
from collections.abc import Iterator
from pathlib import Path

PORT = 7498
PATIENCE_S = 30
PIECE_BYTES = 1 << 20
END = b"\n"


class Collector(socketserver.ThreadingTCPServer):
    """A collector writes the pieces that it is sent beneath one folder."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1_024

    def __init__(self, address: tuple[str, int], folder: Path) -> None:
        super().__init__(address, _Unloading)
        self.folder = folder.resolve()


class _Unloading(socketserver.StreamRequestHandler):
    server: Collector
    timeout = PATIENCE_S

    def handle(self) -> None:
        while (line := self.rfile.readline()) != END:
            name, offset, length = json.loads(line)
            file = (self.server.folder / name).resolve()
            piece = self.rfile.read(length)
            if len(piece) < length or not file.is_relative_to(self.server.folder):
                return
            file.parent.mkdir(parents=True, exist_ok=True)
            with open(os.open(file, os.O_WRONLY | os.O_CREAT, 0o644), "wb") as out:
                out.seek(offset)
                out.write(piece)
        self.wfile.write(END)


class Shipper:
    """A shipper sends what has been added to a folder's files since its last shipment."""

    def __init__(self, folder: Path, collector: tuple[str, int], steps: int) -> None:
        self._folder = folder
        self._collector = collector
        self._steps = steps
        self._shipped: dict[Path, int] = {}

    def ship(self) -> None:
        """Raises OSError unless all has arrived. The next shipment then sends it again."""
        reached = dict(self._shipped)
        with socket.create_connection(self._collector, PATIENCE_S) as link:
            for file in sorted(self._folder.glob("*/*")):
                name = str(file.relative_to(self._folder))
                for piece in self._new_pieces(file):
                    offset = reached.get(file, 0)
                    link.sendall(json.dumps([name, offset, len(piece)]).encode() + END + piece)
                    reached[file] = offset + len(piece)
            link.sendall(END)
            if link.recv(1) != END:
                raise ConnectionError("the collector did not confirm a shipment")
        self._shipped = reached

    def _new_pieces(self, file: Path) -> Iterator[bytes]:
        if file not in self._shipped:
            yield b""
        with file.open("rb") as source:
            source.seek(self._shipped.get(file, 0))
            if file.name != "applied.u32":
                # Only whole lines are sent, so the copy can be read whenever its machine is lost.
                while piece := source.read(PIECE_BYTES) + source.readline():
                    yield piece[: piece.rfind(END) + 1]
                    if not piece.endswith(END):
                        break
                return
            # This file begins as zeros, and a step's row is whole when every handover has ended.
            row_bytes = file.stat().st_size // self._steps
            while (row := source.read(row_bytes)) and all(array("I", row)[1::2]):
                yield row
