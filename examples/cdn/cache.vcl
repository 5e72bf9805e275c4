vcl 4.1;

backend origin {
  .host = "127.0.0.1";
  .port = "$origin_port";
  .probe = { .url = "/health"; .interval = 500ms; .timeout = 5s; .window = 3; .threshold = 2; }
}

sub vcl_recv {
  if (req.url ~ "^/api/") {
    return (pass);
  }
}
