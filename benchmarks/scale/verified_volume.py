"""Requests to one volume, and the content that their replies allow it to have."""

import errno
import random
import sys

from nbd_connection import Command, Connection

PAGE_BYTES = 4096
BLOCK_BYTES = 65536
BLOCK_PAGES = BLOCK_BYTES // PAGE_BYTES
MAX_WRITE_BYTES = 1 << 20
# A page's content is named by its offset in `CONTENT`: zeros, followed by random bytes.
ZERO_OFFSET = 0
CONTENT = bytes(PAGE_BYTES) + random.randbytes(32 << 20)
# The status of a read that has returned wrong data.
WRONG_DATA = errno.EILSEQ


class VerifiedVolume:
    """Each method returns an errno or 0. The caller must not overlap requests to one block."""

    def __init__(self, name: str, connection: Connection) -> None:
        self.name, self.connection = name, connection
        # The possible contents of each page of each block that has had a request.
        self.contents: dict[int, list[tuple[int, ...]]] = {}
        # The blocks whose first write was acknowledged, and that have not been trimmed.
        self.stored_blocks: list[int] = []
        self.block_count = 0

    def allocate_blocks(self, count: int) -> range:
        """Returns blocks that have never been written."""
        blocks = range(self.block_count, self.block_count + count)
        self.block_count += count
        self.contents.update((block, [(ZERO_OFFSET,)] * BLOCK_PAGES) for block in blocks)
        return blocks

    async def write_new_blocks(self, count: int) -> int:
        blocks = self.allocate_blocks(count)
        status = await self.write_pages(blocks.start * BLOCK_PAGES, count * BLOCK_PAGES)
        if not status:
            self.stored_blocks.extend(blocks)
        return status

    async def write_pages(self, first_page: int, count: int) -> int:
        start = random.randrange(PAGE_BYTES, len(CONTENT) - MAX_WRITE_BYTES)
        payload = CONTENT[start : start + count * PAGE_BYTES]
        status, _ = await self.connection.send_request(
            Command.WRITE, first_page * PAGE_BYTES, len(payload), payload
        )
        self.record_change(first_page, list(range(start, start + len(payload), PAGE_BYTES)), status)
        return status

    async def trim_blocks(self, blocks: range) -> int:
        status, _ = await self.connection.send_request(
            Command.TRIM, blocks.start * BLOCK_BYTES, len(blocks) * BLOCK_BYTES
        )
        offsets = [ZERO_OFFSET] * (len(blocks) * BLOCK_PAGES)
        self.record_change(blocks.start * BLOCK_PAGES, offsets, status)
        return status

    def record_change(self, first_page: int, offsets: list[int], status: int) -> None:
        """`ENOSPC` has changed nothing. After any other error, both contents are possible."""
        if status == errno.ENOSPC:
            return
        for page, offset in enumerate(offsets, first_page):
            pages, index = self.contents[page // BLOCK_PAGES], page % BLOCK_PAGES
            pages[index] = (*pages[index], offset) if status else (offset,)

    async def verify_block(self, block: int) -> int:
        status, data = await self.connection.send_request(
            Command.READ, block * BLOCK_BYTES, BLOCK_BYTES
        )
        if status:
            return status
        for index, offsets in enumerate(self.contents[block]):
            page = data[index * PAGE_BYTES : (index + 1) * PAGE_BYTES]
            if not any(CONTENT.startswith(page, offset) for offset in offsets):
                print(
                    f"wrong data: volume={self.name} block={block} page={index} "
                    f"expected_offsets={offsets} actual_offset={CONTENT.find(page)}",
                    file=sys.stderr,
                )
                return WRONG_DATA
        return 0
