# S3 settings come from the AWS SDK's configuration

Three clients each found their own settings: obstore, the lister, and Arrow for the bucket's region. `AWS_CA_BUNDLE` and a profile's `endpoint_url`
reached none of them. `resolve_settings` now gives one value to obstore and the lister, and the lister replaces Arrow's lookup.

- **Endpoint.** A botocore client's `endpoint_url` is public, but does not say whether it was configured, which decides the region lookup.
  `ConfiguredEndpointProvider` does. botocore calls that class private, so `tests/readers/test_s3_settings.py` covers each source.
- **Region.** Using `AWS_REGION` as it is would break a bucket in another region, because obstore follows no redirect. So the configured region is
  where the lookup is sent. The lookup was tested against a loopback server only, never against AWS.
- **CA bundle.** It adds to the system's authorities, as the URI's options do. An absent file was reported as an absent snapshot, and is now named.
