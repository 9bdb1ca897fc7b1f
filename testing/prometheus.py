"""Parses the Prometheus text format."""

from prometheus_client.parser import text_string_to_metric_families


def parse_samples(text):
    families = text_string_to_metric_families(text)
    return {(sample.name, *sample.labels.values()): sample.value for family in families for sample in family.samples}
