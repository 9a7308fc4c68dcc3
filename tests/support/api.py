"""Direct HTTP access to a LocalCluster's API, and sample request bodies."""

import ssl

import httpx

from guildhall.client import Client
from guildhall.data.examples import Example
from guildhall.data.synthetic import SYNTHETIC_TASKS
from guildhall.schemas.operations import TICKET_HEADER
from tests.support.waiting import wait_until

RETRY_SECONDS = 120


def create_client(cluster, token):
    """Return a Client that keeps retrying while a loaded test machine makes the API unavailable."""
    admin = cluster.admin
    return Client(
        admin.api_urls,
        token,
        admin.ca_file,
        retry_seconds=RETRY_SECONDS,
        key_directories=admin.key_directories,
    )


def open_http(cluster, server_index=0):
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)
    return httpx.Client(
        base_url=cluster.admin.api_urls[server_index], verify=context, timeout=60, trust_env=False
    )


def create_headers(token):
    return {} if token is None else {"Authorization": f"Bearer {token}"}


def send_request(http, method, path, token, **options):
    """Return the first response whose status is not 503. A write that needs a ticket gets one."""

    def collect_answer():
        headers = create_headers(token)
        response = http.request(method, path, headers=headers, **options)
        if response.status_code == 428:
            ticket = send_request(http, "POST", "/v1/tickets", token).json()["ticket"]
            response = http.request(method, path, headers=headers | {TICKET_HEADER: f"{ticket}.1"}, **options)
        return [] if response.status_code == 503 else [response]

    return wait_until(collect_answer)[0]


def assert_problem(response, expected_status, expected_detail=""):
    assert response.status_code == expected_status, response.text
    assert response.headers["content-type"] == "application/problem+json"
    assert response.json()["status"] == expected_status
    assert expected_detail in response.json()["detail"]


def create_examples(topic, sample_count):
    task = SYNTHETIC_TASKS[0]
    labels = task.labels
    return [
        Example(f"{topic} sample {index}", task.name, labels[index % len(labels)])
        for index in range(sample_count)
    ]
