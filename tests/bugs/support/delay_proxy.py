"""TCP proxies with a delay that can change while they run."""

import asyncio
import contextlib
import threading


class DelayProxy:
    """Forwards connections to the cluster's ports, and delays each direction by `delay_seconds`."""

    def __init__(self, cluster):
        self.cluster, self.delay_seconds, self.tasks = cluster, 0.0, set()
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add_listener(self, name):
        """Returns a new address that leads to the process `name`."""
        host, port = self.cluster.settings[name]["listen"].split(":")

        async def handle_connection(client_reader, client_writer):
            self.tasks.add(asyncio.current_task())
            try:
                server_reader, server_writer = await asyncio.open_connection(host, port)
            except OSError:
                return client_writer.close()
            await asyncio.gather(
                self.forward_stream(client_reader, server_writer), self.forward_stream(server_reader, client_writer)
            )

        proxy_port = self.cluster.allocate_port()
        asyncio.run_coroutine_threadsafe(asyncio.start_server(handle_connection, host, proxy_port), self.loop).result()
        return f"{host}:{proxy_port}"

    async def forward_stream(self, reader, writer):
        chunks = asyncio.Queue()

        async def send_chunks():
            while (item := await chunks.get()) and not writer.is_closing():
                await asyncio.sleep(item[0] - self.loop.time())
                writer.write(item[1])
            writer.close()

        sender = asyncio.create_task(send_chunks())
        with contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 20):
                chunks.put_nowait((self.loop.time() + self.delay_seconds, chunk))
        chunks.put_nowait(None)
        await sender
