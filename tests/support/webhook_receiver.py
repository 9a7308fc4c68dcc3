"""A receiver of webhook requests on the loopback interface."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from guildhall.client.webhooks import create_secret, verify_request


class Receiver(ThreadingHTTPServer):
    """Records each request, and answers with status once is_answering is set."""

    def __init__(self, tls_context):
        super().__init__(("127.0.0.1", 0), _Handler)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        origin = "https://localhost" if tls_context else "http://127.0.0.1"
        self.url = f"{origin}:{self.server_port}/secret-path?key=1"
        self.secret = create_secret()
        self.status = 204
        self.reply_headers = {}
        self.is_answering = threading.Event()
        self.is_answering.set()
        self.requests = []

    def list_events(self, event_type=None):
        events = [verify_request(self.secret, headers, body) for _, headers, body in self.requests]
        return [event for event in events if event_type in (None, event.type)]


class _Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.requests.append((self.path, dict(self.headers), body))
        self.server.is_answering.wait()
        with contextlib.suppress(OSError):
            self.send_response(self.server.status)
            self.send_header("Location", "/redirected")
            self.send_header("Content-Length", "0")
            for name, value in self.server.reply_headers.items():
                self.send_header(name, value)
            self.end_headers()

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def run_receiver(tls_context=None):
    with Receiver(tls_context) as receiver:
        threading.Thread(target=receiver.serve_forever, args=(0.01,)).start()
        try:
            yield receiver
        finally:
            receiver.is_answering.set()
            receiver.shutdown()
