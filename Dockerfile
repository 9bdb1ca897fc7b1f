# One image for every role: docker build --tag detnewton .
FROM python:3.11-slim-trixie AS build
WORKDIR /source
COPY pyproject.toml hatch_build.py requirements.lock README.md ./
COPY src src
RUN python -m venv /opt/detnewton && /opt/detnewton/bin/pip install --no-cache-dir --constraint requirements.lock ".[delta,iceberg]"

FROM python:3.11-slim-trixie
RUN useradd --uid 10001 --create-home --home-dir /var/lib/detnewton --shell /usr/sbin/nologin detnewton
# Not Debian's 3.5.16, whose data no later minor release may use. Upgrade it by one minor release at a time.
COPY --from=gcr.io/etcd-development/etcd:v3.5.30 /usr/local/bin/etcd /usr/local/bin/etcd
COPY --from=build /opt/detnewton /opt/detnewton
ENV PATH=/opt/detnewton/bin:$PATH XDG_CACHE_HOME=/tmp/cache
USER 10001
ENTRYPOINT ["detnewton"]
