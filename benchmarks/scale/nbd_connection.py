"""A pipelined NBD client with simple replies, on a Unix socket."""

import asyncio
import errno
import struct
from enum import IntEnum
from pathlib import Path

REQUEST_MAGIC = 0x25609513
FIXED_NEWSTYLE_NO_ZEROES = 3
OPTION_INFO, OPTION_GO = 6, 7
REPLY_ACK = 1
STREAM_BUFFER_BYTES = 1 << 20

# An errno, or 0 and the data of a read.
Reply = tuple[int, bytes]
Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Command(IntEnum):
    READ = 0
    WRITE = 1
    TRIM = 4


async def negotiate_export(socket_path: Path, name: str, option: int) -> Streams:
    """Raises `OSError` if the server is unreachable or refuses the export `name`."""
    reader, writer = await asyncio.open_unix_connection(socket_path, limit=STREAM_BUFFER_BYTES)
    try:
        await reader.readexactly(18)
        body = struct.pack(">I", len(name)) + name.encode() + b"\0\0"
        header = struct.pack(">I8sII", FIXED_NEWSTYLE_NO_ZEROES, b"IHAVEOPT", option, len(body))
        writer.write(header + body)
        while True:
            _, _, reply_type, length = struct.unpack(">QIII", await reader.readexactly(20))
            body = await reader.readexactly(length)
            if reply_type == REPLY_ACK:
                return reader, writer
            if reply_type >> 31:
                raise ConnectionError(f"export {name!r} refused: {body.decode(errors='replace')}")
    except BaseException as error:
        writer.close()
        if isinstance(error, asyncio.IncompleteReadError):
            raise ConnectionError(f"the handshake for export {name!r} was cut off") from error
        raise


async def has_export(socket_path: Path, name: str) -> bool:
    """Returns false also if the server is unreachable."""
    try:
        _, writer = await negotiate_export(socket_path, name, OPTION_INFO)
    except OSError:
        return False
    writer.close()
    return True


class Connection:
    """After the loss of the connection, each request gets `ECONNRESET`."""

    def __init__(self, streams: Streams) -> None:
        self.reader, self.writer = streams
        # Each request's future, and the size of the data in its reply.
        self.pending: dict[int, tuple[asyncio.Future[Reply], int]] = {}
        self.last_cookie = 0
        self.receiver = asyncio.create_task(self.receive_replies())

    def is_closed(self) -> bool:
        return self.receiver.done()

    async def send_request(
        self, command: Command, offset: int, length: int, payload: bytes = b""
    ) -> Reply:
        if self.is_closed():
            return errno.ECONNRESET, b""
        self.last_cookie += 1
        future: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        self.pending[self.last_cookie] = future, length if command == Command.READ else 0
        header = struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, self.last_cookie, offset, length)
        self.writer.write(header + payload)
        return await future

    async def receive_replies(self) -> None:
        try:
            while True:
                _, error, cookie = struct.unpack(">IIQ", await self.reader.readexactly(16))
                future, length = self.pending[cookie]
                data = b"" if error else await self.reader.readexactly(length)
                del self.pending[cookie]
                if not future.done():
                    future.set_result((error, data))
        except (OSError, asyncio.IncompleteReadError):
            pass
        finally:
            self.writer.transport.abort()
            for future, _ in self.pending.values():
                if not future.done():
                    future.set_result((errno.ECONNRESET, b""))

    def close(self) -> None:
        self.receiver.cancel()
